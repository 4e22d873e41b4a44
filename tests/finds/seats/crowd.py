"""Students who come one by one, and never take a second seat."""
import time


def fill(campus, lecture, relays, most=1000, rounds=3):
    """Asks at each relay in turn until it refuses. Gives those who got a seat."""
    seated = []
    for _ in range(rounds):
        for relay in relays:
            while len(seated) < most:
                student = campus.seat(f"relay-{relay}", lecture["ticket"], lecture["stream"])
                if not student.seated:
                    break
                seated.append(student)
        time.sleep(1.5)
    return seated


def watching(students):
    return sum(student.heard > time.time() - 5 for student in students)
