package catalog

import (
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func encodePeriodKey(at Time) key { return newKey(tableResult).withUint64(uint64(at / resultPeriod)) }

func encodeResultKey(at Time, command *pb.Command) key {
	return encodePeriodKey(at).withString(command.GetCaller().GetName()).withString("\x00").withBytes(command.GetRequestId())
}

func (r *reader) getResult(command *pb.Command) (*pb.CommandResult, bool, error) {
	result, found, err := getRow(r, encodeResultKey(r.time, command), decodeMessage[pb.CommandResult])
	if found || err != nil || r.time < resultPeriod {
		return result, found, err
	}
	return getRow(r, encodeResultKey(r.time-resultPeriod, command), decodeMessage[pb.CommandResult])
}

// expireResults deletes the results that became too old when the time advanced from previous.
func (t *transaction) expireResults(previous Time) {
	if t.time/resultPeriod > previous/resultPeriod {
		t.deleteRange(withPrefix(newKey(tableResult)).endBefore(encodePeriodKey(t.time - resultPeriod)))
	}
}
