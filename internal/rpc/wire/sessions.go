package wire

import (
	"time"

	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/access"
)

// The families of the table in which a table's MQTT bridges keep their record. See docs/formats/sessions.md.
const (
	SessionFamily = "session"
	RecentFamily  = "recent"
)

// RecentFor is how long a session's peers keep notes for it after its bridge has stopped.
const RecentFor = 7 * 24 * time.Hour

// SessionsTable defines that table. It has the size limit of the one that it belongs to, since any writer of that may fill it.
func SessionsTable(of string, maxBytes int64) *CreateTableRequest {
	return &CreateTableRequest{Name: of + access.SessionsSuffix, MaxBytes: maxBytes, Families: []schema.Change{
		{Op: schema.Create, Family: SessionFamily, Rule: schema.Rule{MaxVersions: 1}},
		{Op: schema.Create, Family: RecentFamily, Rule: schema.Rule{Union: []schema.Rule{{MaxVersions: 1}, {MaxAge: RecentFor}}}},
	}}
}
