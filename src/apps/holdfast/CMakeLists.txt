holdfast_program(LINKS holdfast_access holdfast_console WITHOUT media)
# It hands the other commands to these.
add_dependencies(holdfast holdfast-encoder holdfast-lab holdfast-relay)
