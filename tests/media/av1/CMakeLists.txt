holdfast_test(holdfast_av1_kit holdfast_known_kit)
# Lets wrong_picture_test.cpp put a fault between the encoder and libaom.
target_link_options(av1_test PRIVATE LINKER:--wrap=aom_codec_encode)
