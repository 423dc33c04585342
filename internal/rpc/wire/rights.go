package wire

import (
	"strings"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/access"
	"github.com/terntables/tern/internal/rpc/late"
)

// Calls about tokens, to the leading master.
const (
	CreateToken = rpc.Method[access.Token, Secret]("create-token")
	ListTokens  = rpc.Method[rpc.None, []access.Token]("list-tokens")
	RevokeToken = rpc.Method[TokenName, rpc.None]("revoke-token")
)

// Secret is told once, to whoever made the token.
type Secret struct {
	Secret string
}

// TokenName names a token.
type TokenName struct{ Name string }

// Need is a right on a table, which is given by its name or, if that is empty, by its ID.
type Need struct {
	Right access.Right
	Table string
	ID    ids.Table
}

// NeedOf says what a client must have to make a call. One that is not listed is for
// the cluster's admins, and the calls between nodes are for no client at all.
func NeedOf(method string, request any) Need {
	switch method {
	case string(Write):
		return Need{Right: access.Write, ID: request.(*WriteRequest).Table}
	case string(PutIfAbsent):
		return Need{Right: access.Write, ID: request.(*PutIfAbsentRequest).Table}
	case string(RelayWrite):
		return Need{Right: access.Write, ID: request.(*SharedWrite).Table}
	case string(RelayGroups), string(RelayReadings), string(ClusterTime):
		return Need{Right: access.Known, Table: access.All}
	case string(Read):
		return Need{Right: access.Read, ID: request.(*ReadRequest).Table}
	case string(Reduce):
		return Need{Right: access.Read, ID: request.(*ReduceRequest).Table}
	case string(CheckAndMutate):
		if r := request.(*CheckAndMutateRequest); r.Version != 0 { // It tells nothing of the row.
			return Need{Right: access.Write, ID: r.Table}
		}
		return Need{Right: access.ReadWrite, ID: request.(*CheckAndMutateRequest).Table}
	case string(Modify):
		return Need{Right: access.ReadWrite, ID: request.(*ModifyRequest).Table}
	case string(Locate):
		return Need{Right: access.Any, ID: request.(*LocateRequest).Table}
	case string(Reassigned):
		return Need{Right: access.Any, ID: request.(*ReassignedRequest).Table}
	case string(Forward):
		return Need{Right: access.Any, ID: request.(*Location).Table}
	case string(Unflushed):
		return Need{Right: access.Any, ID: request.(*UnflushedRequest).Table}
	case string(LastDrop):
		return Need{Right: access.Any, ID: request.(*LastDropRequest).Table}
	case string(Describe):
		return Need{Right: access.Any, Table: request.(*TableName).Name}
	case string(ReserveTimestamps):
		return Need{Right: access.Write, Table: request.(*ReserveTimestampsRequest).Name}
	case string(GetDirectory), string(CheckHistory), string(ListTables): // Their handlers leave out other tables.
		return Need{Right: access.Known, Table: access.All}
	case string(rpc.Label), string(rpc.Trace), string(Inquire): // A label or a name is a secret, and so its own authority.
		return Need{Right: access.Known, Table: access.All}
	case string(rpc.InTimeline), string(late.Ask), string(late.Cancel), string(late.Renew), string(late.Confirm), string(rpc.Tunnel):
		return Need{Right: access.Known, Table: access.All}
	case string(Departed):
		return Need{Right: access.Known, Table: access.All}
	case string(GetStatus):
		return Need{Right: access.Monitor, Table: access.All}
	}
	return needOfTableCall(method, request)
}

// needOfTableCall is NeedOf for the calls to the leading master about one table.
func needOfTableCall(method string, request any) Need {
	switch method {
	case string(CreateTable):
		name := request.(*CreateTableRequest).Name
		if _, isCompanion := access.CompanionOf(name); isCompanion {
			return Need{Right: access.ReadWrite, Table: name} // Only an admin may say how it is defined.
		}
		return Need{Right: access.Admin, Table: name}
	case string(AlterTable):
		if request.(*AlterTableRequest).MaxBytes != nil {
			break // A table's own admin may not lift its limit.
		}
		return Need{Right: access.Admin, Table: request.(*AlterTableRequest).Name}
	case string(DropRows), string(CancelDrops):
		return toDropRows(request.(*DropRowsRequest).Name)
	case string(DropTicket):
		return toDropRows(request.(*TableName).Name)
	case string(DropTable), string(Flush):
		return Need{Right: access.Admin, Table: request.(*TableName).Name}
	case string(Compact):
		return Need{Right: access.Admin, Table: request.(*CompactRequest).Name}
	case string(ListDrops):
		if r := request.(*ListDropsRequest); r.ForSite != "" {
			return Need{Right: access.Follow, Table: r.Name}
		}
		return Need{Right: access.Admin, Table: request.(*ListDropsRequest).Name}
	case string(EnableStream), string(DisableStream):
		return Need{Right: access.Admin, Table: request.(*StreamChange).Name}
	case string(WatchStream):
		return Need{Right: access.Read, Table: request.(*WatchStreamRequest).Name}
	case string(ReportReplica):
		return Need{Right: access.Follow, Table: request.(*ReplicaReport).Name}
	case string(Consistency):
		return Need{Right: access.Any, Table: request.(*ConsistencyRequest).Name}
	case string(GetReplica):
		return Need{Right: access.Admin, Table: request.(*GetReplicaRequest).Name}
	case string(ClaimReplica):
		return Need{Right: access.Admin, Table: request.(*ClaimReplicaRequest).Name}
	case string(AdvanceReplica):
		return Need{Right: access.Admin, Table: request.(*AdvanceReplicaRequest).Name}
	case string(Promote):
		return Need{Right: access.Admin, Table: request.(*PromoteRequest).Name}
	case string(Split), string(Move), string(Merge):
		return Need{Right: access.Admin, Table: request.(*TabletRequest).Name}
	}
	return Need{Right: access.Admin, Table: access.All}
}

// toDropRows lets an MQTT bridge make room in its table of sessions, whose rows it could also delete one by one.
func toDropRows(table string) Need {
	if strings.HasSuffix(table, access.SessionsSuffix) {
		return Need{Right: access.ReadWrite, Table: table}
	}
	return Need{Right: access.Admin, Table: table}
}
