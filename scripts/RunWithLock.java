// Usage: java RunWithLock.java LOCK_FILE COMMAND [ARGUMENT...]
// Stands in for flock(1), which macOS lacks. The lock ends with the process, so it is never stale.

void main(String[] arguments) throws IOException, InterruptedException {
  Path lockFile = Path.of(arguments[0]);
  List<String> command = List.of(arguments).subList(1, arguments.length);
  try (FileChannel channel =
      FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
    if (channel.tryLock() == null) {
      System.err.println("catchup: waiting for another build to finish");
      channel.lock();
    }
    System.exit(new ProcessBuilder(command).inheritIO().start().waitFor());
  }
}
