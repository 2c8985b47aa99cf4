package depotclient

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/netip"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/dns/dnsmessage"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

// answerQuery answers one DNS query on a stream, with addresses if it asks for IPv4. A name that begins with "dual" also has ::1.
func answerQuery(conn net.Conn, addresses [][4]byte) {
	defer conn.Close()
	var length uint16
	_ = binary.Read(conn, binary.BigEndian, &length)
	query, _ := io.ReadAll(io.LimitReader(conn, int64(length)))
	var message dnsmessage.Message
	if message.Unpack(query) != nil {
		return
	}
	message.Response, message.Authoritative = true, true
	for _, address := range addresses {
		if question := message.Questions[0]; question.Type == dnsmessage.TypeA {
			header := dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class}
			message.Answers = append(message.Answers, dnsmessage.Resource{Header: header, Body: &dnsmessage.AResource{A: address}})
		}
	}
	if question := message.Questions[0]; question.Type == dnsmessage.TypeAAAA && strings.HasPrefix(question.Name.String(), "dual") {
		header := dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class}
		message.Answers = append(message.Answers, dnsmessage.Resource{Header: header, Body: &dnsmessage.AAAAResource{AAAA: [16]byte(net.IPv6loopback)}})
	}
	response, _ := message.Pack()
	_, _ = conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(response))), response...))
}

// dropConnections fills the backlog of a new socket, so that the kernel drops further attempts as a firewall does.
func dropConnections(t *testing.T, address [4]byte, port int) {
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	require.NoError(t, err)
	t.Cleanup(func() { _ = syscall.Close(socket) })
	require.NoError(t, syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1))
	require.NoError(t, syscall.Bind(socket, &syscall.SockaddrInet4{Addr: address, Port: port}))
	require.NoError(t, syscall.Listen(socket, 0))
	queued, err := net.DialTCP("tcp", nil, &net.TCPAddr{IP: address[:], Port: port})
	require.NoError(t, err)
	t.Cleanup(func() { _ = queued.Close() })
}

func TestPortIsBlockedOnlyIfEveryAddressIs(t *testing.T) {
	addresses, original := [][4]byte{{127, 0, 9, 4}, {127, 0, 9, 5}, {127, 0, 9, 6}}, net.DefaultResolver
	t.Cleanup(func() { net.DefaultResolver = original })
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		client, server := net.Pipe()
		go answerQuery(server, addresses)
		return client, nil
	}}
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: addresses[2][:]})
	require.NoError(t, err)
	defer listener.Close()
	port := listener.Addr().(*net.TCPAddr).Port
	dropConnections(t, addresses[0], port)
	dropConnections(t, addresses[1], port)
	isPortBlocked := func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		return new(Client).IsPortBlocked(ctx, exnode.Depot{Address: fmt.Sprint("depot.example.:", port)})
	}

	require.False(t, isPortBlocked())
	require.NoError(t, listener.Close())
	require.True(t, isPortBlocked())

	t.Run("address that cannot be dialed", func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		client := &Client{dialer: transport.Dialer{SourceAddress: netip.MustParseAddr("127.0.0.1")}}
		isBlocked := client.IsPortBlocked(ctx, exnode.Depot{Address: fmt.Sprint("dual.example.:", port)})
		require.True(t, isBlocked, "an IPv6 address that cannot be dialed hides the block of the IPv4 ones")
		require.False(t, client.IsPortBlocked(ctx, exnode.Depot{Address: fmt.Sprint("[::1]:", port)}))
	})
}
