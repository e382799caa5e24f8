package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/alecthomas/kong"
)

type completionCommand struct {
	Shell string `arg:"" enum:"bash,zsh,fish" help:"bash, zsh or fish."`
}

func (*completionCommand) Help() string {
	return `In ~/.bashrc or ~/.zshrc: source <(kestrel completion bash)

In fish: kestrel completion fish | source

For kestreld, put its name in place of kestrel.`
}

// Where no command or flag matches, the shell falls back on file names.
const bashCompletion = `_%[1]s() {
	local words
	case "${COMP_WORDS[*]:1:COMP_CWORD-1} " in
%[2]s	esac
	[[ ${COMP_WORDS[COMP_CWORD]} == -* ]] || words=${words%%%%--*}
	COMPREPLY=($(compgen -W "$words" -- "${COMP_WORDS[COMP_CWORD]}"))
}
complete -o default -F _%[1]s %[1]s
`

func (c *completionCommand) Run(parsed *kong.Context, out io.Writer) error {
	var rules strings.Builder
	if c.Shell == "fish" {
		writeFishRules(&rules, parsed.Model.Name, parsed.Model.Node)
		_, err := io.WriteString(out, rules.String())
		return err
	}
	script := bashCompletion
	if c.Shell == "zsh" {
		script = "autoload -U +X bashcompinit && bashcompinit\n" + script
	}
	writeBashRules(&rules, parsed.Model.Node, "")
	_, err := fmt.Fprintf(out, script, parsed.Model.Name, rules.String())
	return err
}

// writeBashRules puts each command's rule before its parent's, because the first that matches wins.
func writeBashRules(rules *strings.Builder, command *kong.Node, path string) {
	var words []string
	for _, child := range command.Children {
		if !child.Hidden {
			writeBashRules(rules, child, path+child.Name+" ")
			words = append(words, child.Name)
		}
	}
	for _, flag := range command.Flags {
		if !flag.Hidden {
			words = append(words, "--"+flag.Name)
		}
	}
	fmt.Fprintf(rules, "\t%q*) words=%q ;;\n", path, strings.Join(words, " "))
}

func writeFishRules(rules *strings.Builder, program string, command *kong.Node) {
	when := "__fish_use_subcommand"
	if command.Parent != nil {
		when = "__fish_seen_subcommand_from " + command.Name
	}
	quote := strings.NewReplacer(`\`, `\\`, `'`, `\'`).Replace
	for _, child := range command.Children {
		if !child.Hidden {
			fmt.Fprintf(rules, "complete -c %s -n '%s' -f -a %s -d '%s'\n", program, when, child.Name, quote(child.Help))
			writeFishRules(rules, program, child)
		}
	}
	for _, flag := range command.Flags {
		if !flag.Hidden {
			fmt.Fprintf(rules, "complete -c %s -n '%s' -l %s -d '%s'\n", program, when, flag.Name, quote(flag.Help))
		}
	}
}
