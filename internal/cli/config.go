package cli

import (
	"errors"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/alecthomas/kong"
	"github.com/pelletier/go-toml/v2"

	"kestrel/internal/textfile"
)

const settingsHelp = `Each flag can also be set in the environment, or in the TOML file that --config names, under the flag's own name. A flag wins over the environment, and the environment over the file.`

// configFile is a flag that names a TOML file with the values of the command's other flags.
type configFile string

// BeforeResolve is kong's hook. It is called if the flag is given, or set in the environment.
func (configFile) BeforeResolve(parsed *kong.Context, at *kong.Path) error {
	command := parsed.Selected()
	if command == nil || !slices.Contains(command.Flags, at.Flag) {
		return nil
	}
	if slices.ContainsFunc(parsed.Path, func(other *kong.Path) bool { return other != at && other.Flag == at.Flag }) {
		return errors.New("--config is given twice: put all settings in one file")
	}
	path := fmt.Sprint(parsed.FlagValue(at.Flag))
	values, err := readSettings(path, command.Flags)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	parsed.AddResolver(kong.ResolverFunc(func(_ *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
		variable, set := os.LookupEnv(variableOf(flag))
		value := values[flag.Name]
		if variable != "" {
			return nil, nil
		}
		if set && !isEmpty(value) { // It may be meant to clear the setting, or to say nothing. Either guess could open a closed node.
			return nil, fmt.Errorf("%s is empty, but %s has this setting: remove one of the two", variableOf(flag), path)
		}
		return value, nil
	}))
	return nil
}

func isEmpty(setting any) bool {
	list, isList := setting.([]any)
	return setting == nil || setting == "" || isList && len(list) == 0
}

func readSettings(path string, flags []*kong.Flag) (values map[string]any, err error) {
	text, err := textfile.Read(path)
	if err == nil {
		err = toml.Unmarshal(text, &values)
	}
	if syntax, ok := errors.AsType[*toml.DecodeError](err); ok {
		// The parser's own message quotes the file, which may be a key that was named by mistake.
		line, column := syntax.Position()
		return nil, fmt.Errorf("line %d is not TOML, from column %d", line, column)
	}
	for name, value := range values {
		flag := slices.IndexFunc(flags, func(f *kong.Flag) bool { return f.Name == name })
		if flag < 0 {
			return nil, fmt.Errorf("there is no setting %q", name)
		}
		if name == "config" {
			return nil, errors.New("a file of settings cannot name another: put them all in one")
		}
		values[name] = asFlag(value, flags[flag])
	}
	return values, err
}

// asFlag gives numbers and durations as the command line does. Otherwise retain = 24, or a list of such numbers, would pass for nanoseconds.
func asFlag(setting any, flag *kong.Flag) any {
	switch value := setting.(type) {
	case int64:
		return fmt.Sprint(value)
	case float64:
		return strconv.FormatFloat(value, 'f', -1, 64)
	case []any:
		if len(value) > 0 && flag.IsSlice() && (flag.Target.Type().Elem().Kind() != reflect.String || slices.ContainsFunc(value, isNumber)) {
			items := make([]string, len(value))
			for i, item := range value {
				items[i] = fmt.Sprint(item)
			}
			return kong.JoinEscaped(items, ',')
		}
	}
	return setting
}

func isNumber(item any) bool {
	_, is := item.(int64)
	return is
}

// isService reports whether a command is one that a supervisor keeps running. Only those have a configuration file.
func isService(command *kong.Node) bool {
	return slices.ContainsFunc(command.Flags, func(f *kong.Flag) bool { return f.Name == "config" })
}

// wrongSettings gives exitSettings to an error about a service's settings, or about a file that they name. If
// that file exists and may be read, any other error of the system is the machine's trouble, and a restart may cure it.
func wrongSettings(err error) error {
	errno, system := errors.AsType[syscall.Errno](err)
	if system && !slices.Contains([]syscall.Errno{syscall.ENOENT, syscall.ENOTDIR, syscall.EISDIR, syscall.EACCES}, errno) {
		return err
	}
	return exitError{err, exitSettings}
}

// nameVariables gives each flag of a service its environment variable, unless that is empty: containers pass on those that nobody has set.
func nameVariables(parser *kong.Kong) error {
	for _, command := range parser.Model.Children {
		if isService(command) {
			for _, flag := range command.Flags {
				flag.Envs = []string{variableOf(flag)}
				if value, set := os.LookupEnv(variableOf(flag)); set && value == "" {
					flag.Envs = nil
				}
				flag.Tag.Envs = flag.Envs
			}
		}
	}
	return nil
}

// trimLists drops the spaces around the items of every flag that takes a list. People type one after a comma.
func trimLists(parser *kong.Kong) error {
	return kong.Visit(parser.Model, func(node kong.Visitable, next kong.Next) error {
		if flag, ok := node.(*kong.Flag); ok && flag.IsSlice() && flag.Tag.Sep != -1 {
			list := flag.Mapper
			flag.Mapper = kong.MapperFunc(func(ctx *kong.DecodeContext, target reflect.Value) error {
				if text, ok := ctx.Scan.Peek().Value.(string); ok && strings.Contains(text, " ") {
					items := kong.SplitEscaped(text, flag.Tag.Sep)
					for i := range items {
						items[i] = strings.TrimSpace(items[i])
					}
					ctx.Scan.PushTyped(kong.JoinEscaped(items, flag.Tag.Sep), ctx.Scan.Pop().Type)
				}
				return list.Decode(ctx, target)
			})
		}
		return next(nil)
	})
}

func variableOf(flag *kong.Flag) string {
	return "KESTREL_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
}
