//go:build linux

package main

import (
	"encoding/binary"
	"slices"
)

// Offsets in a burst: a virtio header, an IPv4 header without options, and usually a TCP header.
const (
	segmentSizeOffset     = 4
	ipOffset              = 10
	ipLengthOffset        = ipOffset + 2
	ipChecksumOffset      = ipOffset + 10
	sourceOffset          = ipOffset + 12
	destinationOffset     = ipOffset + 16
	tcpOffset             = ipOffset + 20
	tcpSequenceOffset     = tcpOffset + 4
	tcpHeaderLengthOffset = tcpOffset + 12
	tcpFlagsOffset        = tcpOffset + 13
	tcpFinishFlag         = 1
)

// burst is one packet, or consecutive packets of one TCP connection that share their headers.
type burst []byte

func (b burst) isIPv4() bool { return b[ipOffset]>>4 == 4 }

func (b burst) getAddress(offset int) [4]byte { return [4]byte(b[offset:]) }

func (b burst) getSegmentSize() int { return int(binary.NativeEndian.Uint16(b[segmentSizeOffset:])) }

func (b burst) getPayloadOffset() int { return tcpOffset + int(b[tcpHeaderLengthOffset]>>4)*4 }

func (b burst) countPackets() int {
	if b.getSegmentSize() == 0 {
		return 1
	}
	return (len(b) - b.getPayloadOffset() + b.getSegmentSize() - 1) / b.getSegmentSize()
}

// countWireBytes returns the length of the burst's packets, each with its own headers.
func (b burst) countWireBytes() int {
	if packetCount := b.countPackets(); packetCount > 1 {
		return len(b) - ipOffset + (packetCount-1)*(b.getPayloadOffset()-ipOffset)
	}
	return len(b) - ipOffset
}

// slicePackets returns the packets with indexes in [first, end), which must not be empty. The TCP
// checksum is offloaded, so the receiver does not check it.
func (b burst) slicePackets(first, end int) burst {
	if end-first == b.countPackets() {
		return b
	}
	headers, payload := b[:b.getPayloadOffset()], b[b.getPayloadOffset():]
	part := slices.Concat(headers, payload[first*b.getSegmentSize():min(end*b.getSegmentSize(), len(payload))])
	binary.BigEndian.PutUint32(part[tcpSequenceOffset:], binary.BigEndian.Uint32(b[tcpSequenceOffset:])+uint32(first*b.getSegmentSize()))
	if end < b.countPackets() {
		part[tcpFlagsOffset] &^= tcpFinishFlag
	}
	binary.BigEndian.PutUint16(part[ipLengthOffset:], uint16(len(part)-ipOffset))
	binary.BigEndian.PutUint16(part[ipChecksumOffset:], 0)
	var sum uint32
	for word := range slices.Chunk(part[ipOffset:tcpOffset], 2) {
		sum += uint32(binary.BigEndian.Uint16(word))
	}
	sum = sum&0xffff + sum>>16
	binary.BigEndian.PutUint16(part[ipChecksumOffset:], ^uint16(sum+sum>>16))
	return part
}
