package main

import (
	"context"
	"io"
	"net"

	"golang.org/x/sync/errgroup"
)

// measureTCP moves the volume of the writers workload with shares in proportion to both sites' links.
func (t *trial) measureTCP(ctx context.Context) error {
	self := t.sites[t.index]
	listener, err := net.Listen("tcp", self.getAddress(tcpPort))
	if err != nil {
		return err
	}
	defer listener.Close()
	go discardConnections(listener)

	var volume, totalWeight float64
	for _, s := range t.sites {
		if s.Writer {
			volume += (replicaCount - 1) * writerSeconds * s.getRate() * *scale
		}
		totalWeight += s.getRate() * (t.sites.sumRates() - s.getRate())
	}
	bytesPerPeerRate := volume * self.getRate() / totalWeight
	sendAll := func(ctx context.Context) error {
		var senders errgroup.Group
		for index, peer := range t.sites {
			if index != t.index {
				senders.Go(func() error { return sendBytes(ctx, peer.getAddress(tcpPort), int(bytesPerPeerRate*peer.getRate())) })
			}
		}
		return senders.Wait()
	}
	sentBytes := int64(bytesPerPeerRate * (t.sites.sumRates() - self.getRate()))
	return t.measure(ctx, "tcp", taskList{tasks: []task{{Name: "tcp", CrossingBytes: sentBytes, execute: sendAll}}})
}

func discardConnections(listener net.Listener) {
	for {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer connection.Close()
			_, _ = io.Copy(io.Discard, connection) // the sender reports a failure
		}()
	}
}

// sendBytes returns once the receiver has read byteCount bytes.
func sendBytes(ctx context.Context, address string, byteCount int) error {
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	defer connection.Close()
	for buffer := make([]byte, 256<<10); byteCount > 0; byteCount -= len(buffer) {
		if _, err := connection.Write(buffer[:min(byteCount, len(buffer))]); err != nil {
			return err
		}
	}
	if err := connection.(*net.TCPConn).CloseWrite(); err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, connection)
	return err
}
