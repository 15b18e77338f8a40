import java.net.InetAddress;
import java.net.ServerSocket;

/** Prints as many distinct free loopback ports as its argument says, on one line. */
void main(String[] arguments) throws IOException {
  List<ServerSocket> sockets = new ArrayList<>();
  while (sockets.size() < Integer.parseInt(arguments[0])) {
    sockets.add(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
  }
  IO.println(
      sockets.stream().map(socket -> "" + socket.getLocalPort()).collect(Collectors.joining(" ")));
}
