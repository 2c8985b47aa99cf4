package core

import (
	"time"

	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func encodePeriodKey(at Time) Key { return NewKey(TableResult).WithUint64(uint64(at / ResultPeriod)) }

// EncodeResultKey returns the key of the result of a command that is applied at the given time.
func EncodeResultKey(at Time, command *pb.Command) Key {
	return encodePeriodKey(at).WithString(command.GetCaller().GetName()).WithString("\x00").WithBytes(command.GetRequestId())
}

// GetResult returns the stored result of a command with the same caller and request ID.
func (r *Reader) GetResult(command *pb.Command) (*pb.CommandResult, bool, error) {
	result, found, err := rowstore.Get(&r.Rows, EncodeResultKey(r.time, command), rowstore.DecodeMessage[pb.CommandResult])
	if found || err != nil || r.time < ResultPeriod {
		return result, found, err
	}
	return rowstore.Get(&r.Rows, EncodeResultKey(r.time-ResultPeriod, command), rowstore.DecodeMessage[pb.CommandResult])
}

// ExpireResults deletes the results that became too old when the time advanced from previous.
func (t *Transaction) ExpireResults(previous Time) {
	if t.time/ResultPeriod > previous/ResultPeriod {
		t.DeleteRange(rowstore.WithPrefix(NewKey(TableResult)).EndBefore(encodePeriodKey(t.time - ResultPeriod)))
	}
}

const (
	// MaxRequestIDLength bounds the key of a result.
	MaxRequestIDLength = 64
	// ResultPeriod is the least time for which a retry gets the original result.
	// Results are stored by period, and the last two periods are kept.
	ResultPeriod = Time(time.Hour)
)
