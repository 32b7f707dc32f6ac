from draftmark.cli.main import main

main(prog_name="draftmark")
