fn main() {
    freewheel_cli::main();
}
