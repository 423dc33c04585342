package schema

import "strings"

// These follow a table's name in those of its companions, where its bridges keep their records.
const (
	SessionsSuffix = ".mqtt-sessions"
	OffsetsSuffix  = ".kafka-offsets"
)

// CompanionOf returns the table that a companion belongs to.
func CompanionOf(name string) (table string, isCompanion bool) {
	if table, found := strings.CutSuffix(name, SessionsSuffix); found {
		return table, true
	}
	return strings.CutSuffix(name, OffsetsSuffix)
}
