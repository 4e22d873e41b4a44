holdfast_program(LINKS holdfast_access holdfast_console holdfast_control_server holdfast_ingest WITHOUT media)
# It hands the other commands to these.
add_dependencies(holdfast holdfast-encoder holdfast-lab holdfast-relay)
