package exnode

import "time"

// Day counts the days since 1970 in UTC. Zero means unknown.
type Day uint32

const dayLength = 24 * time.Hour

// GetDay returns the day of a wall-clock time.
func GetDay(unixNanos int64) Day { return Day(max(0, unixNanos) / int64(dayLength)) }

// GetEnd returns the first instant of the next day.
func (d Day) GetEnd() time.Time { return time.Unix(0, int64(d+1)*int64(dayLength)).UTC() }

// String returns the day as YYYY-MM-DD, or "" if it is unknown.
func (d Day) String() string {
	if d == 0 {
		return ""
	}
	return (d - 1).GetEnd().Format(time.DateOnly)
}
