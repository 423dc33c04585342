package translate

import (
	"cmp"
	"encoding/binary"
	"slices"

	"cloud.google.com/go/bigtable/admin/apiv2/adminpb"
	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/protobuf/proto"

	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/schema"
)

// addition is an AddToCell or a MergeToCell. The state of a sum, a minimum or a
// maximum is a number like its inputs, so the two do the same.
type addition interface {
	proto.Message
	GetFamilyName() string
	GetColumnQualifier() *bigtablepb.Value
	GetTimestamp() *bigtablepb.Value
	GetInput() *bigtablepb.Value
}

func toAddition(m addition, origin bigtablepb.Mutation_TimestampOrigin, merging bool) (cell.Cell, error) {
	if err := CheckKnownDeeply(m.ProtoReflect()); err != nil {
		return cell.Cell{}, err
	}
	qualifier, hasQualifier := m.GetColumnQualifier().GetKind().(*bigtablepb.Value_RawValue)
	when, hasTime := m.GetTimestamp().GetKind().(*bigtablepb.Value_RawTimestampMicros)
	if !hasQualifier || !hasTime {
		return cell.Cell{}, invalid("say which cell to add to: give its qualifier as a raw_value, and its timestamp as raw_timestamp_micros")
	}
	timestamp, err := ToTimestamp(when.RawTimestampMicros, origin)
	err = cmp.Or(err, checkTimestamp(timestamp)) // The server's time will not do.
	c := cell.Cell{Kind: cell.Add, Family: readOnly(m.GetFamilyName()), Qualifier: qualifier.RawValue, Timestamp: timestamp}
	switch input := m.GetInput().GetKind().(type) {
	case *bigtablepb.Value_IntValue:
		c.Value = binary.BigEndian.AppendUint64(nil, uint64(input.IntValue))
	case *bigtablepb.Value_RawValue:
		c.Value = input.RawValue
	case *bigtablepb.Value_BytesValue:
		c.Value = input.BytesValue
	case nil:
		if merging { // NULL has no effect, and nor has a delete of no versions.
			return cell.Deletion(nil, c.Family, c.Qualifier, 0, 0), err
		}
	}
	if len(c.Value) != 8 {
		return c, invalid("bad input for an aggregate: give an int_value, or the 8 bytes of a big-endian integer")
	}
	return c, err
}

// checkIdempotency refuses to let a caller believe that an addition is safe to
// send again. To any other mutation the token means nothing, in Bigtable too.
func checkIdempotency(i *bigtablepb.Idempotency, mutations []*bigtablepb.Mutation) error {
	adds := func(m *bigtablepb.Mutation) bool { return m.GetAddToCell() != nil || m.GetMergeToCell() != nil }
	if len(i.GetToken()) > 0 && slices.ContainsFunc(mutations, adds) {
		return Unsupported("idempotency tokens: an addition that is sent twice counts twice")
	}
	return nil
}

// toType returns the aggregate that a family's value type asks for, or else the
// type as it is to be kept.
func toType(t *adminpb.Type) (aggregate schema.Aggregate, declared []byte, err error) {
	a := t.GetAggregateType()
	switch input := a.GetInputType().GetInt64Type(); {
	case a == nil:
		declared, err = proto.Marshal(t)
	case a.GetHllppUniqueCount() != nil:
		err = Unsupported("HyperLogLog aggregates")
	case a.Aggregator == nil || input == nil || input.Encoding.GetOrderedCodeBytes() != nil:
		err = invalid("bad aggregate: ask for the sum, min or max of an int64_type in big_endian_bytes")
	case a.GetMin() != nil:
		aggregate = schema.Min
	case a.GetMax() != nil:
		aggregate = schema.Max
	default:
		aggregate = schema.Sum
	}
	return aggregate, declared, err
}

// fromType returns nil for a family that has no value type.
func fromType(f schema.Family) *adminpb.Type {
	number := &adminpb.Type{Kind: &adminpb.Type_Int64Type{Int64Type: &adminpb.Type_Int64{Encoding: &adminpb.Type_Int64_Encoding{
		Encoding: &adminpb.Type_Int64_Encoding_BigEndianBytes_{BigEndianBytes: &adminpb.Type_Int64_Encoding_BigEndianBytes{}},
	}}}}
	a := &adminpb.Type_Aggregate{InputType: number, StateType: number}
	switch f.Aggregate {
	case schema.Sum:
		a.Aggregator = &adminpb.Type_Aggregate_Sum_{Sum: &adminpb.Type_Aggregate_Sum{}}
	case schema.Min:
		a.Aggregator = &adminpb.Type_Aggregate_Min_{Min: &adminpb.Type_Aggregate_Min{}}
	case schema.Max:
		a.Aggregator = &adminpb.Type_Aggregate_Max_{Max: &adminpb.Type_Aggregate_Max{}}
	default:
		if declared := new(adminpb.Type); len(f.Type) > 0 && proto.Unmarshal(f.Type, declared) == nil {
			return declared
		}
		return nil
	}
	return &adminpb.Type{Kind: &adminpb.Type_AggregateType{AggregateType: a}}
}
