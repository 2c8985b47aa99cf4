package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/platform"
)

// A journal frame holds a sequence of records, each a type byte and big-endian fields:
//
//	put:    slot[4] id[16] digest[32] deadline[8] length[4] number[4] offset[4] kind[1] tag[8]
//	extend: deadline[8] slots
//	remove: slots
//	clock:  lease[8] boot[16] uptime[8] wall[8]
//
// where slots is a list of runs, each a length and a gap since the previous run
// as varints, ended by a zero length.
//
// Replay stays safe if it skips a damaged frame: a slot is reused only after its
// entry was removed, so a later record can at worst reach an entry that should
// already be gone.
const (
	recordExtend byte = 2 + iota
	recordRemove
	recordClock
	recordPut
)

const (
	putRecordSize = 82
	// snapshotFrameSize bounds what one damaged frame of a snapshot can lose.
	snapshotFrameSize = 32 << 10
)

func appendPutRecord(buffer []byte, position slot, value *entry) []byte {
	buffer = binary.BigEndian.AppendUint32(append(buffer, recordPut), uint32(position))
	buffer = append(append(buffer, value.id[:]...), value.digest[:]...)
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(value.deadline))
	buffer = binary.BigEndian.AppendUint32(buffer, value.length)
	buffer = binary.BigEndian.AppendUint32(buffer, value.number)
	buffer = binary.BigEndian.AppendUint32(buffer, value.offset)
	return binary.BigEndian.AppendUint64(append(buffer, byte(value.kind)), value.tag)
}

func appendExtendRecord(buffer []byte, deadline leaseTime, slots []slot) []byte {
	return appendSlots(binary.BigEndian.AppendUint64(append(buffer, recordExtend), uint64(deadline)), slots)
}

func appendRemoveRecord(buffer []byte, slots []slot) []byte {
	return appendSlots(append(buffer, recordRemove), slots)
}

func appendClockRecord(buffer []byte, stamp clockStamp) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, recordClock), uint64(stamp.lease))
	buffer = append(buffer, stamp.machine.boot[:]...)
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(stamp.machine.uptime))
	return binary.BigEndian.AppendUint64(buffer, uint64(stamp.machine.wallNanos))
}

// appendSlots sorts slots in place and appends them as runs.
func appendSlots(buffer []byte, slots []slot) []byte {
	slices.Sort(slots)
	slots = slices.Compact(slots)
	var previousEnd slot
	for len(slots) > 0 {
		length := 1
		for length < len(slots) && slots[length] == slots[0]+slot(length) {
			length++
		}
		buffer = binary.AppendUvarint(buffer, uint64(length))
		buffer = binary.AppendUvarint(buffer, uint64(slots[0]-previousEnd))
		previousEnd, slots = slots[0]+slot(length), slots[length:]
	}
	return append(buffer, 0)
}

// encodeSnapshot returns frames that rebuild the index. Each has the stamp, so any one can be lost.
func encodeSnapshot(x *index, stamp clockStamp) [][]byte {
	frames := [][]byte{appendClockRecord(nil, stamp)}
	for position, value := range x.all() {
		if len(frames[len(frames)-1])+putRecordSize > snapshotFrameSize {
			frames = append(frames, appendClockRecord(make([]byte, 0, snapshotFrameSize), stamp))
		}
		frames[len(frames)-1] = appendPutRecord(frames[len(frames)-1], position, value)
	}
	return frames
}

// replayer rebuilds the index from journal frames.
type replayer struct {
	index     *index
	stamp     clockStamp // the latest
	slotLimit slot
}

func (r *replayer) applyFrame(payload []byte) error {
	input := &decoder{data: payload}
	for len(input.data) > 0 {
		switch recordType := input.readBytes(1)[0]; recordType {
		case recordPut:
			position, value := slot(input.readUint32()), input.readEntry()
			if position >= r.slotLimit || value.length == 0 || value.kind > inSegment {
				return fmt.Errorf("invalid put record: slot %d, length %d, kind %d", position, value.length, value.kind)
			}
			r.index.put(position, value)
		case recordExtend:
			deadline := leaseTime(input.readUint64())
			input.readSlots(len(r.index.entries), func(position slot) { r.index.entries[position].deadline = deadline })
		case recordRemove:
			input.readSlots(len(r.index.entries), r.index.remove)
		case recordClock:
			r.stamp = input.readClockStamp()
		default:
			return fmt.Errorf("unknown record type %d", recordType)
		}
	}
	return input.err
}

// decoder reads fields. Past the end of its data it sets err and returns zeros.
type decoder struct {
	data []byte
	err  error
}

var errTruncatedRecord = errors.New("truncated record")

func (d *decoder) readBytes(length int) (field []byte) {
	if len(d.data) < length {
		d.data, d.err = nil, errTruncatedRecord
		return make([]byte, length)
	}
	field, d.data = d.data[:length], d.data[length:]
	return field
}

func (d *decoder) readUint32() uint32 { return binary.BigEndian.Uint32(d.readBytes(4)) }
func (d *decoder) readUint64() uint64 { return binary.BigEndian.Uint64(d.readBytes(8)) }

func (d *decoder) readUvarint() uint64 {
	value, size := binary.Uvarint(d.data)
	if size <= 0 {
		d.data, d.err = nil, errTruncatedRecord
		return 0
	}
	d.data = d.data[size:]
	return value
}

func (d *decoder) readEntry() entry {
	return entry{
		id:       exnode.AllocationID(d.readBytes(exnode.KeySize)),
		digest:   exnode.Digest(d.readBytes(exnode.HashSize)),
		deadline: leaseTime(d.readUint64()),
		length:   d.readUint32(),
		location: location{number: d.readUint32(), offset: d.readUint32(), kind: locationKind(d.readBytes(1)[0])},
		tag:      d.readUint64(),
	}
}

func (d *decoder) readClockStamp() clockStamp {
	return clockStamp{lease: leaseTime(d.readUint64()), machine: machineTime{
		boot:      platform.BootID(d.readBytes(len(platform.BootID{}))),
		uptime:    time.Duration(d.readUint64()),
		wallNanos: int64(d.readUint64()),
	}}
}

// readSlots passes to visit each listed slot that is below slotCount.
func (d *decoder) readSlots(slotCount int, visit func(slot)) {
	var end uint64
	for length := d.readUvarint(); length > 0; length = d.readUvarint() {
		start := end + d.readUvarint()
		end = start + length
		for position := start; position < min(end, uint64(slotCount)); position++ {
			visit(slot(position))
		}
	}
}
