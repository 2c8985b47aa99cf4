package accounting

import (
	"maps"
	"slices"
	"time"

	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// trafficDayCount covers a whole week, and the part of today that has passed.
const trafficDayCount = 8

func encodeTrafficKey(user string) core.Key { return core.NewKey(core.TableTraffic).WithString(user) }

func getTrafficDay(unixNanos int64) int64 { return unixNanos / int64(24*time.Hour) }

// GetTraffic returns the bytes that a user has saved and read on the day of now, in UTC, and on the seven before it.
func (r *Reader) GetTraffic(user string, now time.Time) (savedBytes, readBytes int64, err error) {
	record, _, err := rowstore.Get(&r.Rows, encodeTrafficKey(user), rowstore.DecodeMessage[pb.TrafficRecord])
	for _, day := range record.GetDays() {
		if day.GetDay() > getTrafficDay(now.UnixNano())-trafficDayCount {
			savedBytes, readBytes = savedBytes+day.GetSavedBytes(), readBytes+day.GetReadBytes()
		}
	}
	return savedBytes, readBytes, err
}

// AddTraffic keeps one day for each remainder modulo trafficDayCount, so a proposer with a wrong clock displaces only one.
func (t *Transaction) AddTraffic(user string, savedBytes, readBytes int64) error {
	if savedBytes+readBytes == 0 || t.PredatesFormat(5) {
		return nil
	}
	record, _, err := rowstore.Get(&t.Rows, encodeTrafficKey(user), rowstore.DecodeMessage[pb.TrafficRecord])
	today := &pb.TrafficRecord_Day{Day: getTrafficDay(t.ProposeTime), SavedBytes: savedBytes, ReadBytes: readBytes}
	updated := &pb.TrafficRecord{Days: []*pb.TrafficRecord_Day{today}}
	for _, day := range record.GetDays() {
		if day.GetDay() == today.GetDay() {
			today.SavedBytes, today.ReadBytes = savedBytes+day.GetSavedBytes(), readBytes+day.GetReadBytes()
		} else if (day.GetDay()-today.GetDay())%trafficDayCount != 0 {
			updated.Days = append(updated.Days, day)
		}
	}
	t.SetMessage(encodeTrafficKey(user), updated)
	return err
}

// RecordReads executes the command that reports the bytes and directories that users have read.
func (t *Transaction) RecordReads(command *pb.RecordReadsCommand) error {
	for _, user := range slices.Sorted(maps.Keys(command.GetBytesByUser())) {
		if err := t.AddTraffic(user, 0, command.GetBytesByUser()[user]); err != nil {
			return err
		}
	}
	return t.recordReadDays(command.GetDirectories())
}
