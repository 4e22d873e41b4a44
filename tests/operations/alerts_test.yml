# Each rule fires for the instance `a`, and not for its neighbour.
rule_files: [../../packaging/alerts.yml]
evaluation_interval: 15s
tests:
  - interval: 15s
    input_series:
      - { series: 'holdfast_relay_posts_wait_seconds{instance="a"}', values: 0+15x40 }
      - { series: 'holdfast_relay_posts_wait_seconds{instance="b"}', values: 1x40 }
      - { series: 'holdfast_relay_posts_dropped_total{instance="b"}', values: 0+1x40 }
    alert_rule_test:
      - alertname: HoldfastPostsWait
        eval_time: 9m
        exp_alerts:
          - exp_labels: { instance: a, severity: warning }
            exp_annotations: { summary: "Questions and answers wait at a. Control does not store them, or a student floods it." }
  - interval: 15s
    input_series:
      - { series: 'up{job="holdfast",instance="a"}', values: 0x40 }
      - { series: 'up{job="holdfast",instance="b"}', values: 1x40 }
    alert_rule_test:
      - alertname: HoldfastServerDown
        eval_time: 9m
        exp_alerts:
          - exp_labels: { job: holdfast, instance: a, severity: page }
            exp_annotations: { summary: "a does not answer." }
  - interval: 15s
    input_series:
      - { series: 'holdfast_trouble{area="source",instance="a"}', values: 2x40 }
      - { series: 'holdfast_fleet_members{instance="a"}', values: 9x40 }
      - { series: 'holdfast_fleet_guests{instance="a"}', values: 0x40 }
      - { series: 'holdfast_trouble{area="source",instance="empty"}', values: 2x40 }
      - { series: 'holdfast_fleet_members{instance="empty"}', values: 0x40 }
      - { series: 'holdfast_fleet_guests{instance="empty"}', values: 0x40 }
    alert_rule_test:
      - alertname: HoldfastSourceLost
        eval_time: 9m
        exp_alerts:
          - exp_labels: { area: source, instance: a, severity: page }
            exp_annotations: { summary: "Students are watching, and the source gives no pictures." }
  - interval: 15s
    input_series:
      - { series: 'holdfast_trouble{area="relays",instance="a"}', values: 2x40 }
      - { series: 'holdfast_trouble{area="relays",instance="b"}', values: 1x40 }
    alert_rule_test:
      - alertname: HoldfastRelayTrouble
        eval_time: 9m
        exp_alerts:
          - exp_labels: { area: relays, instance: a, severity: page }
            exp_annotations: { summary: "A relay or a link between servers is failing. The fleet page says which." }
  - interval: 15s
    input_series:
      - { series: 'holdfast_relay_attached{instance="a"}', values: 0x40 }
      - { series: 'holdfast_relay_draining{instance="a"}', values: 0x40 }
      - { series: 'holdfast_relay_attached{instance="b"}', values: 0x40 }
      - { series: 'holdfast_relay_draining{instance="b"}', values: 1x40 }
    alert_rule_test:
      - alertname: HoldfastRelayCutOff
        eval_time: 9m
        exp_alerts:
          - exp_labels: { instance: a, severity: page }
            exp_annotations: { summary: "a runs, but does not hear the encoder." }
  - interval: 15s
    input_series:
      - { series: 'holdfast_fleet_refusals_total{instance="a"}', values: 0+1x40 }
      - { series: 'holdfast_fleet_refusals_total{instance="b"}', values: 5x40 }
    alert_rule_test:
      - alertname: HoldfastJoinsRefused
        eval_time: 9m
        exp_alerts:
          - exp_labels: { instance: a, severity: page }
            exp_annotations: { summary: "Students are being turned away. The fleet page names the limit." }
  - interval: 15s
    input_series:
      - { series: 'holdfast_fleet_freezes_total{instance="a"}', values: 0+9x40 }
      - { series: 'holdfast_fleet_members{instance="a"}', values: 100x40 }
      - { series: 'holdfast_fleet_guests{instance="a"}', values: 0x40 }
      - { series: 'holdfast_fleet_freezes_total{instance="b"}', values: 0+1x40 }
      - { series: 'holdfast_fleet_members{instance="b"}', values: 100x40 }
      - { series: 'holdfast_fleet_guests{instance="b"}', values: 0x40 }
    alert_rule_test:
      - alertname: HoldfastManyFreezes
        eval_time: 9m
        exp_alerts:
          - exp_labels: { instance: a, severity: warning }
            exp_annotations: { summary: "The average student has had a freeze in the last 5 minutes." }
  - interval: 15s
    input_series:
      - { series: 'holdfast_fleet_freezes_total{instance="left"}', values: 0x18 14x22 }
      - { series: 'holdfast_fleet_members{instance="left"}', values: 45x20 0x20 }
      - { series: 'holdfast_fleet_guests{instance="left"}', values: 0x40 }
    alert_rule_test:
      - { alertname: HoldfastManyFreezes, eval_time: 8m }
      - { alertname: HoldfastManyFreezes, eval_time: 9m }
  - interval: 15s
    input_series:
      - { series: 'holdfast_fleet_relay_seats{instance="a",relay="1"}', values: 0x40 }
      - { series: 'holdfast_fleet_relay_seats{instance="b",relay="1"}', values: 0x40 }
      - { series: 'holdfast_fleet_relay_seats{instance="b",relay="2"}', values: 9x40 }
    alert_rule_test:
      - alertname: HoldfastNoSeats
        eval_time: 9m
        exp_alerts:
          - exp_labels: { instance: a, severity: warning }
            exp_annotations: { summary: "No relay can seat anybody. The fleet page names the limit." }
  - interval: 15s
    input_series:
      - { series: 'holdfast_refused_datagrams_total{instance="a"}', values: 0+1x40 }
      - { series: 'holdfast_refused_datagrams_total{instance="b"}', values: 3x40 }
    alert_rule_test:
      - alertname: HoldfastStrangersAtFleetPort
        eval_time: 9m
        exp_alerts:
          - exp_labels: { instance: a, severity: warning }
            exp_annotations: { summary: "a keeps getting datagrams that its fleet secret does not open." }
  - interval: 15s
    input_series:
      # 20 days of 90 are left.
      - { series: 'holdfast_relay_certificate_start_timestamp_seconds{instance="a"}', values: -6048000x40 }
      - { series: 'holdfast_relay_certificate_expiry_timestamp_seconds{instance="a"}', values: 1728000x40 }
      # 80 hours of 160, when it is due to be renewed.
      - { series: 'holdfast_relay_certificate_start_timestamp_seconds{instance="b"}', values: -288000x40 }
      - { series: 'holdfast_relay_certificate_expiry_timestamp_seconds{instance="b"}', values: 288000x40 }
      - { series: 'holdfast_relay_certificate_start_timestamp_seconds{instance="c"}', values: -950400x40 }
      - { series: 'holdfast_relay_certificate_expiry_timestamp_seconds{instance="c"}', values: 172800x40 }
      # A year of ten.
      - { series: 'holdfast_relay_certificate_start_timestamp_seconds{instance="d"}', values: -283824000x40 }
      - { series: 'holdfast_relay_certificate_expiry_timestamp_seconds{instance="d"}', values: 31536000x40 }
      - { series: 'holdfast_relay_certificate_pinned{instance="a"}', values: 0x40 }
      - { series: 'holdfast_relay_certificate_pinned{instance="c"}', values: 1x40 }
      - { series: 'holdfast_recorder_certificate_start_timestamp_seconds{instance="e"}', values: -950400x40 }
      - { series: 'holdfast_recorder_certificate_expiry_timestamp_seconds{instance="e"}', values: 172800x40 }
      - { series: 'holdfast_recorder_certificate_start_timestamp_seconds{instance="f"}', values: 0x40 }
      - { series: 'holdfast_recorder_certificate_expiry_timestamp_seconds{instance="f"}', values: 0x40 }
    alert_rule_test:
      - alertname: HoldfastRecorderCertificateExpiring
        eval_time: 9m
        exp_alerts:
          - exp_labels: { instance: e, severity: warning }
            exp_annotations: { summary: "The certificate of e has under a quarter of its life left." }
      - alertname: HoldfastCertificateExpiring
        eval_time: 9m
        exp_alerts:
          - exp_labels: { instance: a, severity: warning }
            exp_annotations: { summary: "The certificate of a has under a quarter of its life left." }
  - interval: 15s
    input_series:
      - { series: 'holdfast_trouble{area="students",instance="a"}', values: 2x40 }
      - { series: 'holdfast_trouble{area="students",instance="b"}', values: 2x40 }
      - { series: 'holdfast_encoder_leads{instance="a"}', values: 1x40 }
      - { series: 'holdfast_encoder_leads{instance="b"}', values: 0x40 }
    alert_rule_test:
      - alertname: HoldfastStudentsFreeze
        eval_time: 9m
        exp_alerts:
          - exp_labels: { area: students, instance: a, severity: warning }
            exp_annotations:
              summary: Many students keep freezing, or a class was cut off. The fleet page says what is known of the cause.
  - interval: 15s
    input_series:
      - { series: 'holdfast_trouble{area="encoder",instance="a"}', values: 2x40 }
      - { series: 'holdfast_trouble{area="encoder",instance="b"}', values: 1x40 }
    alert_rule_test:
      - alertname: HoldfastEncoderTrouble
        eval_time: 9m
        exp_alerts:
          - exp_labels: { area: encoder, instance: a, severity: page }
            exp_annotations:
              summary: An encoder hangs, no single one leads, or the leader's link is failing. The fleet page says which.
  - interval: 15s
    input_series:
      - { series: 'holdfast_encoder_leads{instance="a"}', values: 1x40 }
      - { series: 'holdfast_encoder_leads{instance="b"}', values: 0x40 }
      - { series: 'holdfast_fleet_relay_missing{instance="a",relay="1"}', values: 1x40 }
      - { series: 'holdfast_fleet_relay_missing{instance="a",relay="2"}', values: 0x40 }
      - { series: 'holdfast_fleet_relay_missing{instance="b",relay="2"}', values: 1x40 }
    alert_rule_test:
      - alertname: HoldfastRelayMissing
        eval_time: 9m
        exp_alerts:
          - exp_labels: { relay: "1", severity: warning }
            exp_annotations: { summary: "Relay 1 should be in the fleet, and does not serve." }
  - interval: 15s
    input_series:
      - { series: 'holdfast_standby_ready{instance="a"}', values: 0x40 }
      - { series: 'holdfast_fleet_encoders{instance="a"}', values: 2x40 }
      - { series: 'holdfast_encoder_leads{instance="a"}', values: 1x40 }
      - { series: 'holdfast_source_live{instance="a"}', values: 1x40 }
      - { series: 'holdfast_standby_ready{instance="alone"}', values: 0x40 }
      - { series: 'holdfast_fleet_encoders{instance="alone"}', values: 1x40 }
      - { series: 'holdfast_encoder_leads{instance="alone"}', values: 1x40 }
      - { series: 'holdfast_source_live{instance="alone"}', values: 1x40 }
    alert_rule_test:
      - alertname: HoldfastNoStandby
        eval_time: 9m
        exp_alerts:
          - exp_labels: { instance: a, severity: warning }
            exp_annotations: { summary: "No standby could take over from a: it is missing, behind, or has no source." }
  - interval: 15s
    input_series:
      - { series: 'holdfast_sound_silent{instance="a"}', values: 1x40 }
      - { series: 'holdfast_sound_absent{instance="a"}', values: 0x40 }
      - { series: 'holdfast_encoder_leads{instance="a"}', values: 1x40 }
      - { series: 'holdfast_fleet_members{instance="a"}', values: 9x40 }
      - { series: 'holdfast_fleet_guests{instance="a"}', values: 0x40 }
      - { series: 'holdfast_sound_silent{instance="b"}', values: 0x40 }
      - { series: 'holdfast_sound_absent{instance="b"}', values: 1x40 }
      - { series: 'holdfast_encoder_leads{instance="b"}', values: 1x40 }
      - { series: 'holdfast_fleet_members{instance="b"}', values: 9x40 }
      - { series: 'holdfast_fleet_guests{instance="b"}', values: 0x40 }
      - { series: 'holdfast_sound_silent{instance="heard"}', values: 0x40 }
      - { series: 'holdfast_sound_absent{instance="heard"}', values: 0x40 }
      - { series: 'holdfast_encoder_leads{instance="heard"}', values: 1x40 }
      - { series: 'holdfast_fleet_members{instance="heard"}', values: 9x40 }
      - { series: 'holdfast_fleet_guests{instance="heard"}', values: 0x40 }
      - { series: 'holdfast_sound_silent{instance="standby"}', values: 1x40 }
      - { series: 'holdfast_sound_absent{instance="standby"}', values: 0x40 }
      - { series: 'holdfast_encoder_leads{instance="standby"}', values: 0x40 }
      - { series: 'holdfast_fleet_members{instance="standby"}', values: 9x40 }
      - { series: 'holdfast_fleet_guests{instance="standby"}', values: 0x40 }
      - { series: 'holdfast_sound_silent{instance="empty"}', values: 1x40 }
      - { series: 'holdfast_sound_absent{instance="empty"}', values: 0x40 }
      - { series: 'holdfast_encoder_leads{instance="empty"}', values: 1x40 }
      - { series: 'holdfast_fleet_members{instance="empty"}', values: 0x40 }
      - { series: 'holdfast_fleet_guests{instance="empty"}', values: 0x40 }
    alert_rule_test:
      - alertname: HoldfastNoSound
        eval_time: 9m
        exp_alerts:
          - exp_labels: { instance: a, severity: warning }
            exp_annotations: { summary: "Students are watching, and the source's sound is silent or absent." }
          - exp_labels: { instance: b, severity: warning }
            exp_annotations: { summary: "Students are watching, and the source's sound is silent or absent." }
  - interval: 15s
    input_series:
      - { series: 'holdfast_keys_blocked{instance="a"}', values: 1x40 }
      - { series: 'holdfast_keys_blocked{instance="b"}', values: 0x40 }
    alert_rule_test:
      - alertname: HoldfastKeysBlocked
        eval_time: 9m
        exp_alerts:
          - exp_labels: { instance: a, severity: page }
            exp_annotations: { summary: "a lacks the votes to make key frames, so nobody can join. See `holdfast declare-dead`." }
  - interval: 15s
    input_series:
      - { series: 'holdfast_voters_differ{instance="a"}', values: 1x40 }
      - { series: 'holdfast_voters_differ{instance="b"}', values: 0x40 }
    alert_rule_test:
      - alertname: HoldfastVotersDiffer
        eval_time: 9m
        exp_alerts:
          - exp_labels: { instance: a, severity: warning }
            exp_annotations: { summary: "a and the other encoder name different voters." }
  - interval: 15s
    input_series:
      - { series: 'holdfast_wrong_pictures_total{instance="a"}', values: 0x20 1x20 }
      - { series: 'holdfast_wrong_pictures_total{instance="b"}', values: 3x40 }
    alert_rule_test:
      - alertname: HoldfastWrongPictures
        eval_time: 9m
        exp_alerts:
          - exp_labels: { instance: a, severity: warning }
            exp_annotations: { summary: "a has made a wrong picture, and held it back. Please report it." }
  - interval: 15s
    input_series:
      - { series: 'holdfast_hurried_frames_total{instance="a"}', values: 0+450x40 }
      - { series: 'holdfast_hurried_frames_total{instance="b"}', values: 0x30 300x10 }
    alert_rule_test:
      - alertname: HoldfastShortOfCores
        eval_time: 9m
        exp_alerts:
          - exp_labels: { instance: a, severity: warning }
            exp_annotations: { summary: "a is short of cores, so its picture is coarser or smaller." }
  # A campus with the control hosts `a` and `b`. What only `b` misses is b's own trouble.
  - interval: 15s
    input_series:
      - { series: 'holdfast_campus_trouble{area="relays",instance="a"}', values: 2x60 }
      - { series: 'holdfast_campus_trouble{area="relays",instance="b"}', values: 2x60 }
      - { series: 'holdfast_campus_trouble{area="lectures",instance="a"}', values: 1x60 }
      - { series: 'holdfast_campus_trouble{area="capacity",instance="a"}', values: 1x60 }
      - { series: 'holdfast_campus_unheard_lectures{instance="a"}', values: 0x30 1x30 }
      - { series: 'holdfast_campus_unheard_lectures{instance="b"}', values: 9x60 }
      - { series: 'holdfast_host_missing{host="relay-1",instance="a"}', values: 1x60 }
      - { series: 'holdfast_host_missing{host="relay-1",instance="b"}', values: 1x60 }
      - { series: 'holdfast_host_missing{host="relay-2",instance="a"}', values: 0x60 }
      - { series: 'holdfast_host_missing{host="relay-2",instance="b"}', values: 1x60 }
      - { series: 'holdfast_lecture_trouble{stream="law",area="source",instance="a"}', values: 2x60 }
      - { series: 'holdfast_lecture_trouble{stream="law",area="students",instance="a"}', values: 2x60 }
      - { series: 'holdfast_lecture_viewers{stream="law",instance="a"}', values: 9x60 }
      - { series: 'holdfast_lecture_trouble{stream="empty",area="source",instance="a"}', values: 2x60 }
      - { series: 'holdfast_lecture_viewers{stream="empty",instance="a"}', values: 0x60 }
      - { series: 'holdfast_lecture_trouble{stream="ended",area="source",instance="a"}', values: 2x47 stale }
      - { series: 'holdfast_lecture_viewers{stream="ended",instance="a"}', values: 9x47 stale }
    alert_rule_test:
      - alertname: HoldfastCampusTrouble
        eval_time: 12m
        exp_alerts:
          - exp_labels: { area: relays, severity: page }
            exp_annotations: { summary: "The campus has a fault, in the area relays. `holdfast status` names the hosts and the lectures." }
      - { alertname: HoldfastLecturesUnheard, eval_time: 7m }
      - alertname: HoldfastLecturesUnheard
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations: { summary: "Some lectures' encoders should run, and no control host hears them." }
      - alertname: HoldfastHostMissing
        eval_time: 12m
        exp_alerts:
          - exp_labels: { host: relay-1, severity: warning }
            exp_annotations: { summary: "relay-1 is not heard. Start it, or retire it." }
      - alertname: HoldfastCampusNearlyFull
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: "Room is short on the campus. `holdfast status` says where." }
      - alertname: HoldfastLectureSourceLost
        eval_time: 12m
        exp_alerts:
          - exp_labels: { stream: law, severity: warning }
            exp_annotations: { summary: "Students of law are watching, and its source gives no pictures." }
      - alertname: HoldfastLectureFreezes
        eval_time: 12m
        exp_alerts:
          - exp_labels: { stream: law, severity: warning }
            exp_annotations: { summary: "Many students of law keep freezing, or were cut off." }
  - interval: 1m
    input_series:
      - { series: 'holdfast_recorder_failing{instance="tape1"}', values: "0+0x4 1x10" }
      - { series: 'holdfast_recorder_unfed_lectures{instance="tape1"}', values: "0+0x4 2x10" }
      - { series: 'holdfast_recorder_free_bytes{instance="tape1"}', values: "20000000000x4 1000x10" }
    alert_rule_test:
      - { alertname: HoldfastRecorderFailing, eval_time: 4m }
      - alertname: HoldfastRecorderFailing
        eval_time: 12m
        exp_alerts:
          - exp_labels: { instance: tape1, severity: page }
            exp_annotations: { summary: "The disk of tape1 is full or slow, or it cannot code a recording. Its log says which." }
      - alertname: HoldfastRecorderUnfed
        eval_time: 12m
        exp_alerts:
          - exp_labels: { instance: tape1, severity: warning }
            exp_annotations: { summary: "No relay feeds tape1 a lecture that it should record." }
      - alertname: HoldfastRecorderDiskNearlyFull
        eval_time: 12m
        exp_alerts:
          - exp_labels: { instance: tape1, severity: warning }
            exp_annotations: { summary: "tape1 has under 10 GB left for recordings." }
  - interval: 1m
    input_series:
      - { series: 'holdfast_lecture_trouble{stream="law",area="recording"}', values: "_x5 2x10" }
      - { series: 'holdfast_host_certificate_start_timestamp_seconds{host="ingest-1"}', values: "0x15" }
      - { series: 'holdfast_host_certificate_expiry_timestamp_seconds{host="ingest-1"}', values: "720x15" }
    alert_rule_test:
      - { alertname: HoldfastLecturesUnrecorded, eval_time: 4m }
      - alertname: HoldfastLecturesUnrecorded
        eval_time: 5m
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations: { summary: "A lecture asks to be recorded, and no recorder keeps it. `holdfast status` names it." }
      - { alertname: HoldfastHostCertificateExpiring, eval_time: 8m }
      - alertname: HoldfastHostCertificateExpiring
        eval_time: 10m
        exp_alerts:
          - exp_labels: { host: ingest-1, severity: warning }
            exp_annotations: { summary: "The certificate of ingest-1 has under a quarter of its life left." }
  - interval: 15s
    input_series:
      - { series: 'holdfast_strained{instance="a"}', values: 1x8 }
      - { series: 'holdfast_strained{instance="b"}', values: 0x8 }
      - { series: 'holdfast_host_strained{host="ingest-1"}', values: 1x8 }
      - { series: 'holdfast_host_strained{host="ingest-2"}', values: 0x8 }
    alert_rule_test:
      - alertname: HoldfastServerStrained
        eval_time: 1m
        exp_alerts:
          - exp_labels: { instance: a, severity: warning }
            exp_annotations: { summary: "a keeps reaching a limit of its host. Its log names the limit and the cure." }
      - alertname: HoldfastHostStrained
        eval_time: 1m
        exp_alerts:
          - exp_labels: { host: ingest-1, severity: warning }
            exp_annotations: { summary: "ingest-1 keeps reaching a limit of its host. `holdfast status` names the limit and the cure." }
