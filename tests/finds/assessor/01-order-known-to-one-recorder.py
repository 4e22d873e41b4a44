import time

from kit import IS_CONTROL, WithOneCourse, run, until


class Case(WithOneCourse):
    def shows(self):
        for number in (1, 2):
            self.serve_recorder(number)
        self.until_hosts(9)
        lecture = self.record(True)
        link = self.holdfast("ticket", "--bare", "--stream", "law").strip()
        until("a copy", lambda: any(each["seconds"] > 8 for each in self.recordings(2, link)))
        self.holdfast("lecture", "end", lecture)
        until("both copies", lambda: " ready " in self.holdfast("recording", "list"))
        self.kill(self.recorders[2])
        print(self.call(f"/recordings/{lecture}/cut", {"from": 3, "until": 5}))
        print(self.call(f"/recordings/{lecture}/hide", ""))
        if not IS_CONTROL:
            self.kill(self.recorders[1])
        self.serve_recorder(2)
        served, began = [], time.time()
        while time.time() < began + 20:
            if isinstance(listed := self.recordings(2, link), list):
                served += [(round(time.time() - began, 1), each["cuts"]) for each in listed]
            time.sleep(0.1)
        print("When recorder 2 offered it to a student, and with which cuts:", served[:1], served[-1:])
        return bool(served)


run(Case)
