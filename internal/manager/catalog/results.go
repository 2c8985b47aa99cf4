package catalog

import (
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func encodePeriodKey(at Time) key { return newKey(tableResult).withUint64(uint64(at / resultPeriod)) }

func encodeResultKey(at Time, command *pb.Command) key {
	return encodePeriodKey(at).withString(command.GetCaller().GetName()).withString("\x00").withBytes(command.GetRequestId())
}

func (r *reader) getResult(command *pb.Command) (*pb.CommandResult, bool, error) {
	result, found, err := rowstore.Get(&r.rows, encodeResultKey(r.time, command), rowstore.DecodeMessage[pb.CommandResult])
	if found || err != nil || r.time < resultPeriod {
		return result, found, err
	}
	return rowstore.Get(&r.rows, encodeResultKey(r.time-resultPeriod, command), rowstore.DecodeMessage[pb.CommandResult])
}

// expireResults deletes the results that became too old when the time advanced from previous.
func (t *transaction) expireResults(previous Time) {
	if t.time/resultPeriod > previous/resultPeriod {
		t.deleteRange(rowstore.WithPrefix(newKey(tableResult)).EndBefore(encodePeriodKey(t.time - resultPeriod)))
	}
}
