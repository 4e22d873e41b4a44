groups:
  - name: holdfast
    rules:
      - alert: HoldfastServerDown
        expr: up{job="holdfast"} == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: HoldfastSourceLost
        expr: holdfast_trouble{area="source"} == 2 and on (instance) holdfast_fleet_members + holdfast_fleet_guests > 0
        for: 15s
        labels: { severity: page }
        annotations:
          summary: Students are watching, and the source gives no pictures.
      - alert: HoldfastStudentsFreeze
        expr: holdfast_trouble{area="students"} == 2 and on (instance) holdfast_encoder_leads == 1
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: Many students keep freezing, or a class was cut off. The fleet page says what is known of the cause.
      - alert: HoldfastRelayTrouble
        expr: holdfast_trouble{area="relays"} == 2
        for: 30s
        labels: { severity: page }
        annotations:
          summary: A relay or a link between servers is failing. The fleet page says which.
      - alert: HoldfastEncoderTrouble
        expr: holdfast_trouble{area="encoder"} == 2
        for: 15s
        labels: { severity: page }
        annotations:
          summary: An encoder hangs, no single one leads, or the leader's link is failing. The fleet page says which.
      - alert: HoldfastKeysBlocked
        expr: holdfast_keys_blocked == 1
        for: 15s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} lacks the votes to make key frames, so nobody can join. See `holdfast declare-dead`."
      - alert: HoldfastVotersDiffer
        expr: holdfast_voters_differ == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} and the other encoder name different voters."
      - alert: HoldfastWrongPictures
        expr: increase(holdfast_wrong_pictures_total[10m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has made a wrong picture, and held it back. Please report it."
      - alert: HoldfastShortOfCores
        expr: rate(holdfast_hurried_frames_total[5m]) > 10
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is short of cores, so its picture is coarser or smaller."
      - alert: HoldfastPostsWait
        expr: holdfast_relay_posts_wait_seconds > 10 or increase(holdfast_relay_posts_dropped_total[5m]) > 1000
        labels: { severity: warning }
        annotations:
          summary: "Questions and answers wait at {{ $labels.instance }}. Control does not store them, or a student floods it."
      - alert: HoldfastRelayMissing
        expr: max by (relay) (holdfast_fleet_relay_missing and on (instance) holdfast_encoder_leads == 1) == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Relay {{ $labels.relay }} should be in the fleet, and does not serve."
      - alert: HoldfastNoStandby
        expr: holdfast_standby_ready == 0 and holdfast_fleet_encoders == 2 and holdfast_encoder_leads == 1 and holdfast_source_live == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "No standby could take over from {{ $labels.instance }}: it is missing, behind, or has no source."
      - alert: HoldfastNoSound
        expr: holdfast_sound_silent + holdfast_sound_absent > 0 and holdfast_encoder_leads == 1 and holdfast_fleet_members + holdfast_fleet_guests > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: Students are watching, and the source's sound is silent or absent.
      - alert: HoldfastRelayCutOff
        expr: holdfast_relay_attached == 0 and holdfast_relay_draining == 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} runs, but does not hear the encoder."
      - alert: HoldfastJoinsRefused
        expr: increase(holdfast_fleet_refusals_total[2m]) > 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: Students are being turned away. The fleet page names the limit.
      - alert: HoldfastNoSeats
        expr: sum by (instance) (holdfast_fleet_relay_seats) == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: No relay can seat anybody. The fleet page names the limit.
      # The class may have left since it froze.
      - alert: HoldfastManyFreezes
        expr: increase(holdfast_fleet_freezes_total[5m]) > max_over_time((holdfast_fleet_members + holdfast_fleet_guests)[6m:15s]) + 10
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: The average student has had a freeze in the last 5 minutes.
      - alert: HoldfastStrangersAtFleetPort
        expr: rate(holdfast_refused_datagrams_total[2m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps getting datagrams that its fleet secret does not open."
      - alert: HoldfastServerStrained
        expr: holdfast_strained == 1
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps reaching a limit of its host. Its log names the limit and the cure."
      # Clients renew with a third or a half of a certificate's life left. A relay renews a pinned one itself.
      - alert: HoldfastCertificateExpiring
        expr: >
          holdfast_relay_certificate_expiry_timestamp_seconds - time() < clamp_max(
            (holdfast_relay_certificate_expiry_timestamp_seconds - holdfast_relay_certificate_start_timestamp_seconds) / 4, 30 * 86400)
          unless holdfast_relay_certificate_pinned == 1
        labels: { severity: warning }
        annotations:
          summary: "The certificate of {{ $labels.instance }} has under a quarter of its life left."
  - name: holdfast-archives
    rules:
      - alert: HoldfastRecorderFailing
        expr: holdfast_recorder_failing == 1
        for: 15s
        labels: { severity: page }
        annotations:
          summary: "The disk of {{ $labels.instance }} is full or slow, or it cannot code a recording. Its log says which."
      - alert: HoldfastRecorderUnfed
        expr: holdfast_recorder_unfed_lectures > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "No relay feeds {{ $labels.instance }} a lecture that it should record."
      - alert: HoldfastRecorderDiskNearlyFull
        expr: holdfast_recorder_free_bytes < 10e9
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has under 10 GB left for recordings."
      - alert: HoldfastRecorderCertificateExpiring
        expr: >
          (holdfast_recorder_certificate_expiry_timestamp_seconds > 0) - time() < clamp_max(
            (holdfast_recorder_certificate_expiry_timestamp_seconds - holdfast_recorder_certificate_start_timestamp_seconds) / 4, 30 * 86400)
        labels: { severity: warning }
        annotations:
          summary: "The certificate of {{ $labels.instance }} has under a quarter of its life left."
  # From a campus's control hosts. Each sees the whole campus, so their instances are left out.
  - name: holdfast-campus
    rules:
      - alert: HoldfastCampusTrouble
        expr: max by (area) (holdfast_campus_trouble{area!="students"}) == 2
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "The campus has a fault, in the area {{ $labels.area }}. `holdfast status` names the hosts and the lectures."
      - alert: HoldfastLecturesUnheard
        expr: min(holdfast_campus_unheard_lectures) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: Some lectures' encoders should run, and no control host hears them.
      - alert: HoldfastHostMissing
        expr: min by (host) (holdfast_host_missing) == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.host }} is not heard. Start it, or retire it."
      - alert: HoldfastHostStrained
        expr: max by (host) (holdfast_host_strained) == 1
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.host }} keeps reaching a limit of its host. `holdfast status` names the limit and the cure."
      - alert: HoldfastCampusNearlyFull
        expr: max(holdfast_campus_trouble{area="capacity"}) == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: Room is short on the campus. `holdfast status` says where.
      - alert: HoldfastLectureSourceLost
        expr: max by (stream) (holdfast_lecture_trouble{area="source"}) == 2 and max by (stream) (holdfast_lecture_viewers) > 0
        for: 15s
        labels: { severity: warning }
        annotations:
          summary: "Students of {{ $labels.stream }} are watching, and its source gives no pictures."
      - alert: HoldfastLectureFreezes
        expr: max by (stream) (holdfast_lecture_trouble{area="students"}) == 2
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "Many students of {{ $labels.stream }} keep freezing, or were cut off."
      - alert: HoldfastHostCertificateExpiring
        expr: >
          min by (host) (holdfast_host_certificate_expiry_timestamp_seconds - time() < clamp_max(
            (holdfast_host_certificate_expiry_timestamp_seconds - holdfast_host_certificate_start_timestamp_seconds) / 4, 30 * 86400))
        labels: { severity: warning }
        annotations:
          summary: "The certificate of {{ $labels.host }} has under a quarter of its life left."
  # A lecture cannot be given again, so this waits for nothing.
  - name: holdfast-campus-recording
    interval: 2s
    rules:
      - alert: HoldfastLecturesUnrecorded
        expr: max(holdfast_lecture_trouble{area="recording"}) == 2
        labels: { severity: page }
        annotations:
          summary: A lecture asks to be recorded, and no recorder keeps it. `holdfast status` names it.
