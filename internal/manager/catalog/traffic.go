package catalog

import (
	"maps"
	"slices"
	"time"

	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// trafficDayCount covers a whole week, and the part of today that has passed.
const trafficDayCount = 8

func encodeTrafficKey(user string) key { return newKey(tableTraffic).withString(user) }

func getTrafficDay(unixNanos int64) int64 { return unixNanos / int64(24*time.Hour) }

// GetTraffic returns the bytes that a user has saved and read on the day of now, in UTC, and on the seven before it.
func (r *reader) GetTraffic(user string, now time.Time) (savedBytes, readBytes int64, err error) {
	record, _, err := rowstore.Get(&r.rows, encodeTrafficKey(user), rowstore.DecodeMessage[pb.TrafficRecord])
	for _, day := range record.GetDays() {
		if day.GetDay() > getTrafficDay(now.UnixNano())-trafficDayCount {
			savedBytes, readBytes = savedBytes+day.GetSavedBytes(), readBytes+day.GetReadBytes()
		}
	}
	return savedBytes, readBytes, err
}

// addTraffic keeps one day for each remainder modulo trafficDayCount, so a proposer with a wrong clock displaces only one.
func (t *transaction) addTraffic(user string, savedBytes, readBytes int64) error {
	if savedBytes+readBytes == 0 || t.predatesFormat(5) {
		return nil
	}
	record, _, err := rowstore.Get(&t.rows, encodeTrafficKey(user), rowstore.DecodeMessage[pb.TrafficRecord])
	today := &pb.TrafficRecord_Day{Day: getTrafficDay(t.proposeTime), SavedBytes: savedBytes, ReadBytes: readBytes}
	updated := &pb.TrafficRecord{Days: []*pb.TrafficRecord_Day{today}}
	for _, day := range record.GetDays() {
		if day.GetDay() == today.GetDay() {
			today.SavedBytes, today.ReadBytes = savedBytes+day.GetSavedBytes(), readBytes+day.GetReadBytes()
		} else if (day.GetDay()-today.GetDay())%trafficDayCount != 0 {
			updated.Days = append(updated.Days, day)
		}
	}
	t.setMessage(encodeTrafficKey(user), updated)
	return err
}

func (t *transaction) recordReads(command *pb.RecordReadsCommand) error {
	for _, user := range slices.Sorted(maps.Keys(command.GetBytesByUser())) {
		if err := t.addTraffic(user, 0, command.GetBytesByUser()[user]); err != nil {
			return err
		}
	}
	return t.recordReadDays(command.GetDirectories())
}
