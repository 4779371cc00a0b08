"""A tiny random model, and settings with which TRL trains it on the CPU."""

from tokenizers import Tokenizer, decoders, models, pre_tokenizers
from transformers import LlamaConfig, LlamaForCausalLM, PreTrainedTokenizerFast
from trl import GRPOConfig

TEMPLATE = (
    "{% for m in messages %}<begin>{{ m.role }}\n{{ m.content }}<end>\n{% endfor %}"
    "{% if add_generation_prompt %}<begin>assistant\n{% endif %}"
)

alphabet = sorted(pre_tokenizers.ByteLevel.alphabet())
bytewise = Tokenizer(models.BPE({each: index for index, each in enumerate(alphabet)}, []))
bytewise.pre_tokenizer = pre_tokenizers.ByteLevel(add_prefix_space=False)
bytewise.decoder = decoders.ByteLevel()
tokenizer = PreTrainedTokenizerFast(
    tokenizer_object=bytewise, bos_token="<begin>", eos_token="<end>", pad_token="<pad>"
)
tokenizer.chat_template = TEMPLATE
sizes = {"hidden_size": 16, "intermediate_size": 16, "num_hidden_layers": 1}
model = LlamaForCausalLM(LlamaConfig(vocab_size=len(tokenizer), num_attention_heads=2, **sizes))


def configure(**options) -> GRPOConfig:
    return GRPOConfig(
        "out",
        use_cpu=True,
        bf16=False,
        max_steps=2,
        max_completion_length=8,
        learning_rate=0.01,
        logging_steps=1,
        report_to="none",
        save_strategy="no",
        **options,
    )
