"""One recorded lecture with one student, in a hall or on a campus."""
import secrets
import sys
import time

import sites


class Lecture:
    def __init__(self, folder, is_hall, recorder=1):
        self.is_hall = is_hall
        if is_hall:
            site = self.site = sites.Hall(folder, recorder)
            self.presenter = sites.present(site, [site.url], 1)
            site.output("status", "--wait", "40")
            self.ticket, stream = site.ticket, "lecture"
            self.id = site.ask("relay-1", f"/join?ticket={site.ticket}")["lecture"]
        else:
            site = self.site = sites.Campus(folder, recorder=recorder)
            self.booking = site.book(stream := "physics", record="yes")
            self.id, self.ticket = self.booking["id"], self.booking["ticket"]
            self.presenter = sites.present(site, self.booking["keys"]["presenter_urls"][:1], 1)
            site.until_live(self.booking)
        self.recorder, self.student = site.hosts["recorder-1"], site.seat("relay-3", self.ticket, stream)

    def switch(self, record):
        self.site.api("/lectures", self.booking["fields"] | {"record": record})

    def say(self, text):
        token = self.site.config["access"]["caption_token"] if self.is_hall else self.booking["keys"]["caption_token"]
        headers = {"Authorization": f"Bearer {token}", "Idempotency-Key": secrets.token_hex(8)}
        sites.until(text, lambda: self.site.ask("relay-2", "/captions", text, headers)["status"] == 200, 20)
        time.sleep(2)

    def played(self):
        """The captions that each recorder gives a student."""
        return [sites.read_copy(self.site, host, self.site.recordings(host, self.ticket)[0])["played"]
                for host in self.site.roles["recorder"]]

    def end(self):
        self.ended = time.time()
        self.site.output("lecture", "end", self.id)

    def state(self):
        return self.site.command("recording", "list")[1].split()[1]

    def lost(self):
        """The times of the frames that the student got and the archive lacks, and how many the student got."""
        kept = {each[0] for each in sites.read_archive(self.recorder.disk / "recorder-1" / self.id)["frames"]}
        got = [each for each in self.student.frames if each[2] < 3 and each[0] < self.ended - 0.5]
        return [at for at, checksum, *_ in got if checksum not in kept], len(got)


def option(name):
    return name in sys.argv[2:]
