from kinmul.cli.main import main

main()
