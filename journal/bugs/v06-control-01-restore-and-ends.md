# A restore reopened ended lectures, changed ids, and froze a booking

**Found by** an independent test of the control service, a record of clients' requests, and a review of the design.

**How it showed.** After a restore and a new reading of the timetable, an ended lecture was live again under a new id. A lost booking whose start had passed got another id, so its links and keys died. A lecture that had replaced a removed one could not be changed. By reading, an old bulletin of a higher revision ended every newer lecture.

**Cause.** The bulletin kept only the id of an ended lecture, until two minutes past its booked end. Hosts inferred every other end from an id that was a minute old, so a late booking could not have the id of its start. And the higher revision replaced everything.

**Fix.** Ends are listed for 25 hours, longer than any lecture lasts, and are inferred only beyond that horizon. So an id follows from the start. A lecture that is over early is listed with its booking, which a restore stores again. `merged` joins two bulletins: every end holds, an open lecture goes only by an end, and generations and the voters' round never fall. A host also hands its bulletin back if a newer one forgets a lecture.

**Tests.** `KeptChanges.*` and `operations.timetable_model`. The model found a mistake in the first fix: a lecture that was ended before the backup and removed after it came back to the list.

**Not taken.** Giving the start's id under the old inference. Between the booking and its bulletin, hosts would have told students and the presenter that the lecture had ended.

**Cost.** The bulletin holds an id for each lecture of the last day, and up to 1,000 bookings that are over early. Its new fields are optional.
