"""What a student was told is stored is counted once, and the class is shown only what its instructor has allowed."""

from collections import defaultdict

from hearing import Hearing
from pupils import LONGEST_QUESTION, MOST_A_MINUTE
from record import Entry, Record
from timetable_rules import was_restored

STORED, TOO_LONG = 1, 3
NO_TOPIC = "0" * 16


class Forum:
    """One lecture's posts, each under its student, its topic and whether it is a question."""

    def __init__(self, record: Record, lecture: str) -> None:
        self.record, self.lecture = record, lecture
        self.posts: dict[tuple[str, str, bool], list[Entry]] = defaultdict(list)
        self.receipts: dict[tuple[str, str, bool], list[Entry]] = defaultdict(list)
        for each in self.all("post"):
            self.posts[each["who"], each["topic"], bool(each["text"])].append(each)
        for each in self.all("receipt", outcome=STORED):
            self.receipts[each["who"], each["topic"], bool(each["is_question"])].append(each)

    def all(self, what: str, **fields: object) -> list[Entry]:
        return self.record.all(what, lecture=self.lecture, **fields)

    def is_kept(self, until: float) -> bool:
        """Only PostgreSQL's restore may lose anything, and that may take the topic of a later post."""
        return not was_restored(self.record, self.all("course")[0]["at"], until)

    def owed(self, read: Entry, is_question: bool) -> list[Entry]:
        return [its[0] for key, its in self.receipts.items() if key[2] == is_question and its[0]["at"] < read["sent"]
                and not was_restored(self.record, self.posts[key][0]["at"] if self.posts.get(key) else 0, read["at"])]

    def voters(self, topic: str, choice: int, read: Entry) -> set[str]:
        """Those whose vote may be that one."""
        return {key[0] for key, its in self.posts.items() if key[1:] == (topic, False)
                and any(each["choice"] == choice and each["at"] < read["at"] for each in its)
                and (not self.is_kept(read["at"])
                     or all(each["choice"] == choice for each in self.receipts.get(key, ())))}


def check_read(hearing: Hearing, forum: Forum, read: Entry) -> None:
    questions, polls = read["answer"]["questions"], read["answer"]["polls"]
    for receipt in forum.owed(read, True):
        sent = [(each["who"], each["text"]) for each in forum.posts[receipt["who"], receipt["topic"], True]]
        found = [(each["student"], each["text"]) for each in questions if each["question"] == receipt["topic"]]
        hearing.expect("forum.question_stored", found == sent, receipt["at"], f"{sent} is {found}")
    for each in questions:
        hearing.expect("forum.own_questions", bool(forum.posts.get((each["student"], each["question"], True))),
                       read["at"], each)
    counts = {(each["question"], 0): each["votes"] for each in questions}
    counts |= {(each["poll"], choice): count for each in polls for choice, count in enumerate(each["counts"])}
    owed = [(each["topic"], each["choice"]) for each in forum.owed(read, False)]
    for key in {*counts, *owed}:
        count, least, most = counts.get(key, 0), owed.count(key), len(forum.voters(*key, read))
        hearing.expect("forum.vote_stored", count >= least, read["at"], f"{key} has {count} of {least}")
        hearing.expect("forum.counted_once", count <= most, read["at"], f"{key} has {count} of {most}")
    for order in forum.all("poll", status=200):
        if order["at"] < read["sent"] and not was_restored(forum.record, order["sent"], read["at"]):
            times = sum(each["text"] == order["text"] for each in polls)
            hearing.expect("forum.poll_stored", times == 1, order["at"], f"{order['text']} is there {times} times")


def check_answers(hearing: Hearing, forum: Forum, read: Entry) -> None:
    """The file numbers the polls as the next list does."""
    lists = [each for each in forum.all("forum", status=200) if each["sent"] > read["sent"]][:1]
    numbers = {poll["poll"]: str(number) for each in lists if not was_restored(forum.record, read["sent"], each["at"])
               for number, poll in enumerate(each["answer"]["polls"], 1)}
    for receipt in forum.owed(read, False):
        if poll := numbers.get(receipt["topic"]):
            found = [row["answer"] for row in read["rows"] if (row["student"], row["poll"]) == (receipt["who"], poll)]
            hearing.expect("forum.answer_exported", found == ["abc"[receipt["choice"]]], receipt["at"],
                           f"{receipt['who']} chose {receipt['choice']} in poll {poll}, and the file has {found}")


def check_sheet(hearing: Hearing, forum: Forum, sheet: Entry) -> None:
    def was_ordered(word: str, topic: str) -> bool:
        return any(each["sent"] < sheet["at"] for each in forum.all("moderation", word=word, topic=topic))

    for topic in sheet["votes"]:
        hearing.expect("forum.moderated", was_ordered("approve", topic), sheet["at"], topic)
    if sheet["poll"] != NO_TOPIC:
        is_own = any(each["answer"].get("poll", sheet["poll"]) == sheet["poll"] for each in forum.all("poll"))
        hearing.expect("forum.own_poll", is_own or not forum.is_kept(sheet["at"]), sheet["at"], sheet["poll"])
        hearing.expect("forum.results_held", not sheet["counts"] or was_ordered("share", sheet["poll"]), sheet["at"],
                       sheet["poll"])


def check_receipts(hearing: Hearing, forum: Forum) -> None:
    for key, its in forum.receipts.items():
        if forum.is_kept(its[-1]["at"]):
            choices = {each["choice"] for each in its}
            hearing.expect("forum.first_is_final", len(choices) == 1 and choices <= {
                each["choice"] for each in forum.posts[key]}, its[0]["at"], f"{key} is told {choices}")
    texts = {each["topic"]: each["text"] for each in forum.all("post") if each["text"]}
    for each in forum.all("receipt", is_question=1):
        is_too_long = len(texts.get(each["topic"], "")) > LONGEST_QUESTION
        hearing.expect("limits.length", is_too_long == (each["outcome"] == TOO_LONG), each["at"], each)
    burst = {each["topic"]: each["at"] for each in forum.all("receipt", who="chatty", is_question=1, outcome=STORED)}
    last = max(burst.values(), default=0)
    if burst and forum.is_kept(last) and last < forum.all("post", who="chatty")[0]["at"] + 60:
        hearing.expect("limits.questions", len(burst) <= MOST_A_MINUTE, last, f"{len(burst)} in a minute")


def check(hearing: Hearing, record: Record) -> None:
    for course in record.all("course"):
        forum = Forum(record, course["lecture"])
        check_receipts(hearing, forum)
        for read in forum.all("forum", status=200):
            check_read(hearing, forum, read)
        for read in forum.all("answers"):
            check_answers(hearing, forum, read)
        for sheet in forum.all("sheet"):
            check_sheet(hearing, forum, sheet)
        for last in (each for each in forum.all("forum")[-1:] if forum.is_kept(each["at"])):
            hearing.expect_of("forum.outlasts", last["status"] == 200, last)
