package wire

import (
	"fmt"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/access"
)

// OffsetFamily is the only family of the table in which a table's Kafka bridges commit their offsets. See docs/formats/sessions.md.
const OffsetFamily = "offset"

// OffsetsTable defines that table. It has the size limit of the one that it belongs to, since any writer of that may fill it.
func OffsetsTable(of string, maxBytes int64) *CreateTableRequest {
	return &CreateTableRequest{Name: of + access.OffsetsSuffix, MaxBytes: maxBytes, Families: []schema.Change{
		{Op: schema.Create, Family: OffsetFamily, Rule: schema.Rule{MaxVersions: 1}},
	}}
}

// OffsetsOwner names a table apart from all others, of any cluster. The keys of its offsets begin with that name.
// So the rows that a dropped table leaves, or that an off-site point brings along, count for no other table.
func OffsetsOwner(cluster string, table ids.Table) string {
	return fmt.Sprintf("%s/%d/", cluster, table)
}

// OffsetRow returns the key of an offset's row.
func OffsetRow(owner string, key schema.OffsetKey) []byte {
	return fmt.Appendf(nil, "%s%s/%s/%s/%d", owner, key.Group, key.Topic, key.TopicID, key.Partition)
}
